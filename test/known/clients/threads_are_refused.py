"""Eight threads of one process write one status file, whose values recur. No fault. --control makes every value new."""

import json

from rig import CONTROL, Cluster, main

JOB = """
    import concurrent.futures as cf, collections
    repo, threads, mode = api.create_repo(f't{os.getpid()}').repo_id, int(sys.argv[1]), sys.argv[2]
    def work(t):
        out = []
        for i in range(max(4, 60 // threads)):
            value = f'{t} {i}' if mode == 'new' else ('running', 'saving', 'idle')[(t + i) % 3]
            try:
                api.upload_file(repo_id=repo, path_in_repo=f'status-{t}.txt' if mode == 'own' else 'status.txt', path_or_fileobj=value.encode())
                out.append('ok')
            except Exception as e:
                out.append(str(getattr(getattr(e, 'response', None), 'status_code', type(e).__name__)))
        return out
    with cf.ThreadPoolExecutor(threads) as x:
        print(json.dumps(collections.Counter(sum(x.map(work, range(threads)), []))))
"""


def scenario(c, threads=8, mode="new" if CONTROL else "recurring"):
    got = json.loads(c.python(JOB, str(threads), mode, check=True).stdout)
    return list(got) == ["ok"], f"{threads} threads, {mode}: upload_file gave {got}"


def test():
    with Cluster() as c:
        return scenario(c)


if __name__ == "__main__":
    main(test)
