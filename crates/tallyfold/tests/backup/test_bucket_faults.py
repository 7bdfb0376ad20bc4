"""Backups to SeaweedFS, which checks signatures and conditions, through a proxy that counts successful requests and adds faults."""

import collections, contextlib, http.client, http.server, json, os, socket, subprocess, tempfile, threading, time, unittest

import boto3, botocore.config, botocore.exceptions

from cluster import BINARY, Cluster

WEED = os.environ.get("WEED", "")
ROWS = "INSERT INTO {} SELECT n FROM generate_series(1, 5000) n"


class Proxy(http.server.ThreadingHTTPServer):
    class Handler(http.server.BaseHTTPRequestHandler):
        def pass_on(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = f"{self.command} {self.path}"
            status, headers, reply = self.server.before(request), [], b""
            if not status:
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.target)) as target:
                    target.request(self.command, self.path, body, dict(self.headers))
                    answer = target.getresponse()
                    status, headers, reply = self.server.after(request) or answer.status, answer.getheaders(), answer.read()
            if status < 300:
                self.server.requests.append(request)
            self.send_response_only(status)
            for name, value in headers:
                if name != "Transfer-Encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply[:len(reply) // 2] if self.server.cuts(request) else reply)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = pass_on

    def __init__(self, target):
        """`before` and `after` may give a status to answer with, without or after passing a request on. `cuts` may have a reply break off."""
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.target, self.requests = target, []
        self.before = self.after = self.cuts = lambda request: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def files_by_method(self):
        requests, self.requests = self.requests, []
        return collections.Counter(request.split()[0] for request in requests if request.endswith(".parquet"))


@unittest.skipUnless(os.path.exists(WEED), "SeaweedFS comes from conda-forge, and there is no micromamba")
class BucketFaults(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = cls.enterClassContext(tempfile.TemporaryDirectory())
        with open(f"{folder}/keys.json", "w") as keys:
            json.dump({"identities": [{"name": "backup", "credentials": [{"accessKey": "key", "secretKey": "secret"}],
                                       "actions": ["Admin", "Read", "List", "Write"]}]}, keys)
        with contextlib.ExitStack() as probes:
            ports = {f"{server}.port{kind}": probes.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                     for server in ["master", "volume", "filer", "s3"] for kind in ["", ".grpc"]}
        flags = {**ports, "dir": folder, "ip": "127.0.0.1", "ip.bind": "127.0.0.1", "master.telemetry": "false",
                 "master.volumeSizeLimitMB": 64, "volume.max": 64, "volume.minFreeSpace": 0, "s3.config": keys.name, "s3.port.iceberg": 0,
                 "s3.localSocket": f"{folder}/s3", "filer.localSocket": f"{folder}/filer"}
        weed = subprocess.Popen([WEED, f"-logdir={folder}", "server", "-s3", *(f"-{name}={value}" for name, value in flags.items())],
                                cwd=folder, env={}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cls.addClassCleanup(weed.wait)
        cls.addClassCleanup(weed.kill)
        cls.port = ports["s3.port"]
        cls.s3 = boto3.client("s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{cls.port}", aws_access_key_id="key",
                              aws_secret_access_key="secret", config=botocore.config.Config(retries={"max_attempts": 0}))
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline and weed.poll() is None:
            with contextlib.suppress(botocore.exceptions.BotoCoreError):
                return cls.s3.create_bucket(Bucket="backups")
            time.sleep(0.2)
        raise AssertionError("SeaweedFS has not started")

    def setUp(self):
        self.proxy, self.place = Proxy(self.port), f"s3://backups/{self._testMethodName}"
        self.addCleanup(self.proxy.server_close)
        self.addCleanup(self.proxy.shutdown)
        self.source = self.new_cluster()
        for table in "tu":
            self.tallyfold(self.source, "sql", "-c", f"CREATE TABLE {table} (n INT); {ROWS.format(table)}")

    def new_cluster(self):
        return Cluster(1).nodes[0]["http"]

    def tallyfold(self, url, *arguments, secret="secret"):
        settings = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.proxy.server_port}", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": secret}
        done = subprocess.run([BINARY, *arguments, "--url", url], env=settings, capture_output=True, text=True, timeout=240)
        self.assertEqual(done.returncode == 0, secret == "secret", done.stderr)
        return done.stderr if done.returncode else done.stdout

    def back_up(self, *flags, **options):
        return self.tallyfold(self.source, "backup", "--to", self.place, *flags, **options)

    def check_restores(self):
        target = self.new_cluster()
        self.tallyfold(target, "restore", "--from", self.place)
        self.assertEqual(*(self.tallyfold(url, "sql", "--format=csv", "-c", "SELECT count(*), sum(n) FROM t") for url in [target, self.source]))

    def test_only_files_that_have_changed_are_moved(self):
        def files(table):
            return self.s3.list_objects_v2(Bucket="backups", Prefix=f"{self._testMethodName}/tables/{table}/").get("Contents", [])
        self.assertIn("403", self.back_up(secret="wrong"))
        self.back_up()
        count = len(files("t") + files("u"))
        self.assertEqual(self.proxy.files_by_method(), {"PUT": count})
        self.back_up("--trust-etags")
        self.assertEqual(self.proxy.files_by_method(), {})
        for flags in [], ["--read-all"]:
            self.back_up(*flags)
            self.assertEqual(self.proxy.files_by_method(), {"GET": count})

        file = files("t")[0]
        self.s3.put_object(Bucket="backups", Key=file["Key"], Body=bytes(file["Size"]))
        self.tallyfold(self.source, "sql", "-c", "DROP TABLE u PURGE")
        self.assertIn("1 file written", self.back_up("--trust-etags"))
        self.assertEqual((self.proxy.files_by_method()["DELETE"], files("u")), (0, []))
        self.tallyfold(self.source, "sql", "-c", "DELETE FROM t WHERE n = 7")
        self.back_up()
        self.check_restores()

    def test_a_file_that_is_damaged_during_a_backup_is_written_again(self):
        damaged = []

        def damage(request):
            if request.startswith("PUT") and "/tables/t/" in request and not damaged:
                damaged.append(key := request.split("/backups/")[1])
                size = self.s3.head_object(Bucket="backups", Key=key)["ContentLength"]
                self.s3.put_object(Bucket="backups", Key=key, Body=bytes(size))
        self.proxy.after = damage
        self.back_up()
        self.assertTrue(damaged)
        self.check_restores()

    def test_replies_that_break_off_only_cost_time(self):
        self.back_up()
        self.tallyfold(self.source, "sql", "-c", "DROP TABLE u PURGE")
        cuts = {"list-type": iter([True]), "?delete": iter([True])}
        self.proxy.cuts = lambda request: any(next(left, False) for kind, left in cuts.items() if kind in request)
        self.back_up()
        self.assertFalse(any(any(left) for left in cuts.values()))
        self.check_restores()

    def test_outages_slow_uploads_and_lost_answers_only_cost_time(self):
        began = {}

        def seconds_since_first(kind):
            return time.monotonic() - began.setdefault(kind, time.monotonic())

        def before(request):
            if request.endswith(".parquet") and seconds_since_first(request[:3]) < 5:
                return 503
            if request.startswith("PUT"):
                # Longer than the library allows a request by default.
                time.sleep(max(0, 32 - seconds_since_first("slow")))
        lost = iter([500])
        self.proxy.before = before
        self.proxy.after = lambda request: request.startswith("PUT") and "manifest" in request and next(lost, None)
        self.back_up()
        self.assertIsNone(next(lost, None))
        self.check_restores()
