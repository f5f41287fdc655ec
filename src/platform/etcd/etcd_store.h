#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/env/meta_store.h"
#include "platform/os/credentials.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// An etcd that someone else runs. Everything is optional.
struct ExternalEtcd {
  // From QUORRA_ETCD_USER, QUORRA_ETCD_PASSWORD and so on: the names below, in capitals.
  // They let a study log in to such an etcd. They are unset by default because the study's own etcd
  // needs none. Set them if `server.etcd` names one that asks for them. See
  // journal/plain-options.md.
  static ExternalEtcd from_environment();

  std::string user;
  std::string password;
  std::string ca_file;  // for https endpoints; the default is the system's authorities
  std::string certificate_file;
  std::string key_file;
};

struct EtcdOptions {
  // Keys are kept under "quorra/<study id>/".
  Credentials credentials;
  // The members' URLs: MemberManager::client_url(), or an external "http[s]://host:port". Called on
  // the loop, at first and after each failure. It may return none, but must not throw.
  std::function<std::vector<std::string>()> endpoints;
  // Nothing: the members are the study's own, and both sides prove that they hold its secret.
  std::optional<ExternalEtcd> external;
};

// The real MetaStore. It connects when first used, on a thread of its own. No callback is called
// once it is destroyed, which must be before the loop is. Throws UserError if the external etcd's
// files are unusable.
std::unique_ptr<MetaStore> make_etcd_store(OsLoop& loop, EtcdOptions options);

}  // namespace quorra::inline platform
