# Writes a copy of SOURCE to OUTPUT, with the one occurrence of the text in BUG.old replaced by the
# text in BUG.new.
file(READ ${SOURCE} text)
file(READ ${BUG}.old old)
file(READ ${BUG}.new new)
string(FIND "${text}" "${old}" first)
string(FIND "${text}" "${old}" last REVERSE)
if(first EQUAL -1 OR NOT first EQUAL last)
  get_filename_component(name ${BUG} NAME)
  message(FATAL_ERROR "The planted bug ${name} no longer applies. ${SOURCE} should contain this "
    "exactly once:\n  ${old}\nBring tests/planted/bugs.cmake up to date with the code.")
endif()
string(REPLACE "${old}" "${new}" text "${text}")
file(WRITE ${OUTPUT} "${text}")
