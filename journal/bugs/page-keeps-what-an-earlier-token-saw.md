# The status page kept a token, and what it had been shown

Found by a model-run test of the page in Chromium.

**How it showed.** After an admin's token had ended, a tenant's viewer who signed in saw other tenants. Signing out kept the admin's tenant in the address. After signing out on one key node, Back led to another's page, still signed in.

**Cause.** A 401 dropped only the token. The token was in `sessionStorage`, which each key node has apart from the others.

**Fix.** The token is only in the page's memory, and is dropped as the page is left. Signing out, or a 401, loads the page afresh with no tenant in the address. No page can clear the storage of a key node that is down, so storing the token could not be made safe.

**Cost.** A reload asks for the token again. The browser's history still has the addresses of the tenants that were opened.

**Test.** The three tests of `test_signing_out.py`.
