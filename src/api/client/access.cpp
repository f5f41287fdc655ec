#include "api/client/access.h"

#include <map>
#include <mutex>

#include "platform/base/errors.h"
#include "platform/http/server.h"
#include "platform/os/certificates.h"
#include "platform/os/files.h"
#include "study/directory/contacts.h"

namespace quorra::api {

namespace {

// A command makes many clients, and each of these would cost every one some milliseconds.
struct KnownOfStudy {
  std::string authority;
  std::string published;  // a text of authority.pem that has been found to match
  std::string leader;     // its URL, when a client last found it
};

auto with_known(const std::string& secret, const auto& use) {
  static std::mutex mutex;
  static std::map<std::string, KnownOfStudy> by_secret;
  const std::lock_guard lock(mutex);
  return use(by_secret[secret]);
}

}  // namespace

std::string publish_authority(const study::StudyDirectory& directory) {
  const std::filesystem::path file = directory.path() / study::Entry::kAuthority;
  const std::string found = try_read_file(file).value_or("");
  const auto [authority, is_published] = with_known(directory.secret(), [&](KnownOfStudy& known) {
    if (known.authority.empty()) {
      known.published = known.authority =
          issue_certificate(directory.credentials(), http::kTlsPurpose, {}).authority;
    }
    if (found != known.published && same_key(found, known.authority)) known.published = found;
    return std::pair(known.authority, found == known.published);
  });
  try {
    if (!is_published && !directory.is_gone()) replace_file(file, authority);
  } catch (const UserError&) {
    // The disk is full or read-only. That must not stop us, who do not need the file.
  }
  return authority;
}

ApiAccess api_access(const study::StudyDirectory& directory) {
  const std::string& secret = directory.secret();
  const auto urls = [path = directory.path(), secret] {
    std::vector<std::string> listed = study::FileContacts(path).urls();
    const std::string leader = with_known(secret, [](KnownOfStudy& known) { return known.leader; });
    std::ranges::stable_partition(listed, [&](const std::string& url) { return url == leader; });
    return listed;
  };
  const auto note_leader = [secret](const std::string& url) {
    with_known(secret, [&](KnownOfStudy& known) { known.leader = url; });
  };
  return {urls, secret, publish_authority(directory), note_leader};
}

}  // namespace quorra::api
