"""A log node with a round trip of 1.1 s keeps its leaderships, and `cluster drain` never ends. B53 is incomplete.

Promises: AVL-5, OPS-13. Trigger: a follower of the system shard gets, over 1 s, 550 ms of delay in each direction on its links to the other log nodes.
A gradual delay causes no election timeout. Each of up to --trial-count trials has a new cluster of four log nodes. --control uses B53's 315 ms.
"""

import sys

sys.dont_write_bytecode = True
import queue

import network_support
from network_support import *

LOG_NODE_INDEXES = {1, 2, 3, 4}
MAX_RELIEF_SECONDS = 20  # AVL-5 promises 10 s.


class DelayedNetwork(Network):
    """Delays the bytes between the log node at delayed_index and the other log nodes."""

    def __init__(self):
        super().__init__()
        self.delayed_index, self.delay_seconds = (
            FORK.RawValue("i", -1),
            FORK.RawValue("d", 0),
        )

    def copy_bytes(self, source, destination, node_indexes):
        packets = queue.Queue(4096)

        def deliver_packets():
            while packet := packets.get():
                time.sleep(max(0, packet[0] - time.monotonic()))
                with contextlib.suppress(OSError):
                    destination.sendall(packet[1])
            for connection in (source, destination):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver_packets, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 17):
                packets.put(
                    (
                        time.monotonic()
                        + (self.delayed_index.value in node_indexes)
                        * self.delay_seconds.value,
                        data,
                    )
                )
        packets.put(None)

    def run_proxy(self, listener, target_port, destination_index, source_index):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            node_indexes = {
                self.find_source_index(client),
                destination_index,
            } & LOG_NODE_INDEXES
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes,
                    args=(
                        source,
                        destination,
                        node_indexes if len(node_indexes) == 2 else (),
                    ),
                    daemon=True,
                ).start()


def run_trial(directory, options):
    """Returns a description of the failure, or None if the slow node lost its leaderships."""
    os.mkdir(directory)
    cluster = Cluster(directory, options.port, wal_bytes="64MiB")
    cluster.add_nodes("log", "log", 4, "--shards=6")
    time.sleep(3)
    slow_node = cluster.nodes[cluster.get_status()["shards"][0]["target"][1]]
    cluster.network.delayed_index.value = slow_node.index
    for step in range(1, 11):
        cluster.network.delay_seconds.value = (
            (0.315 if options.control else 0.55) * step / 10
        )
        time.sleep(0.1)

    def get_leader_count():
        return int(slow_node.read_metrics("logvec_raft_leaders")[0])

    if wait_until(lambda: get_leader_count() == 0, MAX_RELIEF_SECONDS):
        drain = cluster.run_command("cluster", "drain", slow_node.name, "--timeout=30s")
        return (
            f"drain failed after the relief: {drain.stderr}"
            if drain.returncode
            else None
        )
    drain = cluster.run_command("cluster", "drain", slow_node.name, "--timeout=20s")
    print(
        cluster.run_command("cluster", "status").stdout,
        *[
            line[:220]
            for line in slow_node.read_log().splitlines()
            if "heartbeat failed" in line
        ][-1:],
    )
    return f"node={slow_node.name} has leader_count={get_leader_count()}; drain exit_status={drain.returncode} {drain.stderr.strip()[:150]}"


def run_trials(directory, options):
    network_support.Network = DelayedNetwork
    for trial_number in range(1, options.trial_count + 1):
        trial_directory = os.path.join(directory, str(trial_number))
        if failure := run_trial(trial_directory, options):
            return (
                True,
                f"trial {trial_number}: no relief within {MAX_RELIEF_SECONDS} s; {failure}",
            )
        while started_processes:
            process = started_processes.pop()
            process.kill()
            process.wait() if isinstance(process, subprocess.Popen) else process.join()
        shutil.rmtree(trial_directory)
    return (
        False,
        f"the slow node lost its leaderships in all {options.trial_count} trials",
    )


if __name__ == "__main__":
    run_scenario(run_trials, trial_count=3)
