"""The errors that plant.py plants in tables that are migrated under rival writers. Each is listed with the promise that it breaks."""
from .judge.tenants import Estate
from .plant_keys import first


def with_due_row(world, source):
    """A copy of an answer, its rows of that source in both schemas, and one in the first that must be there."""
    estate = Estate(world)

    def due_rows(answer):
        (schema, _, rows), _ = (table for table in answer["tables"] if table[1] == source)
        return [row for row in rows if row[0] in estate.due_in(answer, schema, source) and list(estate.values_of(answer, schema, source, row[0])) == [row[1]]]
    answer = first(answer for answer in reversed(world.succeeded("tenant_answer")) if due_rows(answer))
    return answer, *(rows for _, name, rows in answer["tables"] if name == source), due_rows(answer)[0]


def a_row_lands_in_another_schema(world):
    answer, _, others, row = with_due_row(world, "bills")
    others.append(row)
    return [answer]


def a_migration_doubles_a_row(world):
    answer, rows, _, row = with_due_row(world, "bills")
    rows.append(row)
    return [answer]


def a_migration_loses_a_row(world, source="bills"):
    answer, rows, _, row = with_due_row(world, source)
    rows.remove(row)
    return [answer]


def a_new_retention_loses_a_views_group(world):
    return a_migration_loses_a_row(world, "days")


def a_migration_drops_a_rivals_value(world, place=1):
    answer, _, _, row = with_due_row(world, "bills")
    row[place] = None
    return [answer]


def an_old_snapshot_lacks_a_default(world):
    return a_migration_drops_a_rivals_value(world, -1)


def an_upsert_loses_an_increment(world):
    answer, _, _, row = with_due_row(world, "totals")
    row[1] -= 1
    return [answer]


def a_fresh_bill_is_called_too_old(world):
    return [first(write for write in world.succeeded("tenant_write") if write["ages"] == [1]) | {"status": 410, "code": "expired"}]


def a_migration_is_refused(world):
    return [first(change for change in world.succeeded("tenant_change") if "days" not in change) | {"status": 400, "code": "bad_sql"}]


PLANTS_OF_TENANTS = [
    (a_row_lands_in_another_schema, 21), (a_migration_doubles_a_row, 3), (a_migration_loses_a_row, 1), (a_new_retention_loses_a_views_group, 64),
    (a_migration_drops_a_rivals_value, 40), (an_old_snapshot_lacks_a_default, 38), (an_upsert_loses_an_increment, 63), (a_fresh_bill_is_called_too_old, 6),
    (a_migration_is_refused, 40),
]
