# W166: a stream gave further blocks after its client was closed

**How it showed.** For 50 ms after `Client::close`, `next` returned blocks in place of *invalid*. Their bytes were right. Independent testing suspected it.

**The cause.** The cache of ready blocks looked only at whether the handle itself had been closed.

**The fix.** It looks at the client too.

**Tests.** `Api.AStreamOfAClosedClientGivesNoFurtherBlock`.

**The cost.** None.
