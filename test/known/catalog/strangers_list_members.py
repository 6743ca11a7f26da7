"""Listing an organisation's members takes the role `read` in it.

A user with no role asks through the stock client. With --control they ask only as `granary org` and the members page do.
"""

import rig


def test(c):
    c.granary("org", "add", "lab")
    member = c.user("alice", "lab", "admin")
    c.user("bob", "lab", "read")
    stranger = c.user("stranger")
    assert "bob" in [u.username for u in c.api(member).list_organization_members("lab")]

    asked = {"the operator API": c.op("members/list", "lab", stranger), "the members page": c.http("GET", "/settings/members/lab", stranger)}
    if not rig.CONTROL:
        asked["list_organization_members"] = c.http("GET", "/api/organizations/lab/members", stranger)
    told = [
        f"{way} gave {[(m['user'], m['role']) for m in got.json()] if way[0] == 'l' else got}"
        for way, got in asked.items()
        if got.ok and b"bob" in got.body
    ]
    if not rig.CONTROL:
        got = c.http("GET", "/api/users/bob/overview", stranger)
        if got.ok and (orgs := got.json().get("orgs")):
            told.append(f"get_user_overview gave bob's {[(o['name'], o.get('roleInOrg')) for o in orgs]}")
    if told:
        raise rig.Fault("to a user with no role in lab, " + "; ".join(told))
    return "a user with no role in lab could not list its members"


rig.run(test)
