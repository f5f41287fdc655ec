// Keeps out OpenSSL's prompt for pass phrases, which would take over the solver's signals.
#include <openssl/ui.h>

const UI_METHOD* UI_get_default_method() { return UI_null(); }
