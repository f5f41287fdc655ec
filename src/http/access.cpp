#include "http/access.h"

#include "base/errors.h"
#include "directory/contacts.h"
#include "directory/files.h"
#include "http/server.h"
#include "os/certificates.h"

namespace quorra {

ApiAccess api_access(const StudyDirectory& directory) {
  const std::string authority =
      issue_certificate(directory.credentials(), http::kTlsPurpose, {}).authority;
  const std::filesystem::path file = directory.path() / "authority.pem";
  try {
    const bool is_ours = !directory.is_copy() && !directory.is_replaced();
    if (is_ours && !same_key(read_file(file).value_or(""), authority))
      replace_file(file, authority);
  } catch (const UserError&) {
    // The disk is full or read-only. That must not stop us, who do not need the file.
  }
  return {[path = directory.path()] { return FileContacts(path).urls(); }, directory.secret(),
          authority};
}

}  // namespace quorra
