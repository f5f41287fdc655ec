#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "platform/os/credentials.h"

namespace quorra::inline platform {

// All in PEM.
struct Certificate {
  std::string authority;  // the certificate to trust
  std::string certificate;
  std::string private_key;
};

// Makes a P-256 key and a certificate for it, good for servers and clients and valid for `hosts`
// (names or IP addresses). The authority's key is derived from the secret and `purpose` (such as
// "https"), so all that hold the secret trust each other, with nothing to distribute or renew.
Certificate issue_certificate(const Credentials& credentials, std::string_view purpose,
                              const std::vector<std::string>& hosts);

// Whether both are certificates, in PEM, of one key, which has signed the first. Two of one
// authority differ in their signatures.
bool same_key(const std::string& one, const std::string& other);

}  // namespace quorra::inline platform
