# A header that a proxy had dropped was blamed on the secret key

**How it showed.** nginx drops headers with an underscore in their names. An upload with such metadata got "Check the secret key".

**Fix.** A failed signature names a signed header that did not arrive. Otherwise it also mentions `Host`, which proxies often rewrite.
