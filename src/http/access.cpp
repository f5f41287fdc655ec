#include "http/access.h"

#include "directory/contacts.h"
#include "directory/files.h"
#include "http/server.h"
#include "os/certificates.h"

namespace quorra {

ApiAccess api_access(const StudyDirectory& directory) {
  const std::filesystem::path authority = directory.path() / "authority.pem";
  if (directory.identity().tls && !std::filesystem::exists(authority)) {
    replace_file(
        authority,
        issue_certificate(directory.credentials(), http::kTlsPurpose, {"localhost"}).authority);
  }
  return {[path = directory.path()] { return FileContacts(path).urls(); }, directory.secret(),
          authority};
}

}  // namespace quorra
