"""The link between two zones loses 30% of its packets in each direction. Zone 0 has two of the
three coordinators."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import zone_fault  # noqa: E402


def cut_links(fleet):
    return (
        fleet.cut_network(
            fleet.list_zone_addresses(1),
            fleet.list_zone_addresses(0),
            condition="numgen random mod 100 < 30",
        ),
        1,
    )


fault_cluster.run_in_namespaces(
    lambda directory: zone_fault.compare_with_lost_zone(
        directory, server_count=6, zone_count=2, warm_up_seconds=7, cut_links=cut_links
    )
)
