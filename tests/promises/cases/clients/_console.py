"""The console in headless Chromium, driven over its debugging pipe. Needs `chromium` on the PATH."""
import json
import os
import subprocess

from lab import until

CONTROL = bool(os.environ.get("CONTROL"))


class Console:
    """`with Console(c) as page`. The browser keeps its files in the cluster's folder."""

    def __init__(self, c, address=None):
        (its_input, self.output), (replies, its_output) = os.pipe(), os.pipe()
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--remote-debugging-pipe", f"--user-data-dir={c.folder}/browser"]
        self.browser = subprocess.Popen(["bash", "-c", f'exec chromium "$@" 3</dev/fd/{its_input} 4>/dev/fd/{its_output}', "-", *flags],
                                        pass_fds=[its_input, its_output], stderr=subprocess.DEVNULL)
        self.input, self.sent, self.session = os.fdopen(replies, "rb"), 0, {}
        target = self.call("Target.createTarget", url=f"http://{address or c.nodes['n0']['http']}/")
        self.session = self.call("Target.attachToTarget", flatten=True, **target)
        assert until(lambda: self.value("!!document.getElementById('run')?.onclick"), 60)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.session = {}
        self.call("Browser.close")
        self.browser.wait(30)

    def call(self, method, **params):
        self.sent += 1
        os.write(self.output, json.dumps({"id": self.sent, "method": method, "params": params} | self.session).encode() + b"\0")
        while (reply := json.loads(b"".join(iter(lambda: self.input.read(1), b"\0")))).get("id") != self.sent:
            pass
        return reply.get("result", {})

    def value(self, script):
        return self.call("Runtime.evaluate", expression=script).get("result", {}).get("value")

    def start(self, sql, on_unreachable="wait"):
        self.value(f"sql.value = {json.dumps(sql)}; document.getElementById('on-unreachable').value = '{on_unreachable}'; run.click()")

    def shown(self):
        """All the text that the page shows for the last statement, once that has ended."""
        assert until(lambda: self.value("document.body.getAttribute('aria-busy') == 'false'"), 60)
        return " ".join(self.value("[error, answer].filter((it) => !it.hidden).map((it) => it.innerText).join()").split())

    def run(self, sql, **options):
        self.start(sql, **options)
        return self.shown()
