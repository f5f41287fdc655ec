"""Acknowledged values for each CPU-second of the whole server, against a bare TCP sink."""

from harness import Figures, Study, Workload, percentile, run_benchmark
from harness.sink import sink_values_per_cpu_s


def measure(workload: Workload) -> Figures:
    sink = sink_values_per_cpu_s()
    with Study(workload) as study:
        hosts = study.start_runs()
        attempts = study.wait_for(hosts)
        study.meter.stop()
        epochs = study.api.status()["epoch"]
        checked = {"handed_off_share": study.handed_off_share(), **study.check()}

    values = len(attempts.counted) * workload.values_per_run
    server = study.meter.total()
    return {
        "values_per_server_cpu_s": values / server.cpu_s,
        "sink_values_per_cpu_s": sink,
        "share_of_sink": values / server.cpu_s / sink,
        "values_per_client_cpu_s": values / hosts.total("client_cpu_s"),
        "wall_s": attempts.ended - attempts.began,
        "ack_p99_s": percentile(attempts.ack_times(), 99),
        "server_peak_bytes": server.peak_bytes,
        "disk_written_share": server.written_bytes / (8 * values),
        "disk_peak_share": study.meter.disk_peak_bytes / (8 * values),
        "server_cpu_s": study.meter.cpu_s_by_role(),
        "generating_cpu_s": hosts.total("solver_cpu_s"),
        "most_attached": attempts.most_attached(),
        "epochs": epochs,
        **checked,
    }


if __name__ == "__main__":
    run_benchmark(measure, Workload(runs=4000, cells=250_000, steps=20, ranks=4))
