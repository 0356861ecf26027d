# A million sessions

The cures for work that grew with the number of sessions, and what each has gained.
