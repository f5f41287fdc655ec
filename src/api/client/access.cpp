#include "api/client/access.h"

#include "platform/base/errors.h"
#include "platform/http/server.h"
#include "platform/os/certificates.h"
#include "platform/os/files.h"
#include "study/directory/contacts.h"

namespace quorra::api {

std::string publish_authority(const study::StudyDirectory& directory) {
  std::string authority =
      issue_certificate(directory.credentials(), http::kTlsPurpose, {}).authority;
  const std::filesystem::path file = directory.path() / study::Entry::kAuthority;
  try {
    if (!same_key(try_read_file(file).value_or(""), authority) && !directory.is_gone())
      replace_file(file, authority);
  } catch (const UserError&) {
    // The disk is full or read-only. That must not stop us, who do not need the file.
  }
  return authority;
}

ApiAccess api_access(const study::StudyDirectory& directory) {
  return {[path = directory.path()] { return study::FileContacts(path).urls(); },
          directory.secret(), publish_authority(directory)};
}

}  // namespace quorra::api
