# One damaged history page on one coordinator blocks every snapshot and the export

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_damaged_values.py::test_damaged_history_page_is_read_from_another_member`

One bit flipped in a history page of etcd's leader. The read succeeded, so the store kept that member, and the decoding error became a refusal: 8 exports in a row failed beside two intact copies.
A standby that read a damaged tail, batch or base state also repeated the read on one member, for 60 s, and then exited.

A reader now reports a damaged value to the store. The store moves to the next member, and asks every coordinator to verify its own. A member that finds itself damaged stops, and rejoins as a lost one does.
It keeps running while another coordinator is down, or if it is the only one, because its stop would end the quorum.

**Cost:** each report makes all three members read their logs once. If every copy of a page is damaged, the refusal comes after 10 s.
