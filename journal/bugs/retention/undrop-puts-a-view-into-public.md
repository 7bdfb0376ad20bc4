# retention/undrop-puts-a-view-into-public

**Showed.** In an independent check, `UNDROP` brought a cascaded view back after its schema had been dropped. It lay in `public` then, and barred that schema's name. No release had this.

**Cause.** A waiting view was not tied to its schema.

**Fix.** It is forgotten when its name comes to lie in another schema.

**Test.** The case, and `catalog::no_view_comes_back_without_its_schema` in the node's `queries`.
