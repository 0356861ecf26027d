# W953: Python listed a name that is not UTF-8 as another session's

**Found by** a reading of the Python package, by a model.

**How it showed.** The program stored a session under a name in Latin-1. `sessions()` gave it with the four characters `\xe9`. To open or
delete that said *not found*, or reached the session that really had those characters.

**Cause.** Names were decoded like messages, with backslashes, which cannot be undone.

**Fix.** Names of sessions and blocks are decoded with surrogates, as file names are. `open`, `resume`, `delete` and `find` encode them back.
Python still makes no such name.

**Cost.** To print such a name may raise, as it does for a file's.

**Test.** `test_a_listed_name_leads_to_its_own_session_and_block`, which fails without the fix.
