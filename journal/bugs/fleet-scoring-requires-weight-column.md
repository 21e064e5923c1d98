# Fleet scoring of over 128 remote files required the training's weight column

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test
- **Test:** see [the roles of columns](../column-roles.md)

Workers demanded the model's weight column in the files that planning had not inspected. Scoring no longer needs that column, and the script that showed the bug in 0.5.0 passes.
