// Boost.JSON is compiled here, so that programs need no Boost library at run time.
#include <boost/json/src.hpp>
