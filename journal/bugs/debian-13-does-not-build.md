# The project does not build with oneDNN 3

- **Status:** open
- **Severity:** 3
- **Area:** Packaging
- **Found by:** an independent review of 0.5.0
- **Test:** none
- **Known issue:** The build fails with oneDNN 3, which Debian 13 has. Build on Debian 12.

`src/models/dcn/onednn_library.h` names three functions that oneDNN 3 has removed. No fix has been tried.
