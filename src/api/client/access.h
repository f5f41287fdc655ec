#pragma once

#include "api/client/api_client.h"
#include "study/directory/directory.h"

namespace quorra::api {

// The certificate that clients of the study must trust. It also leaves that in the directory, as
// authority.pem, for clients in other languages.
std::string publish_authority(const study::StudyDirectory& directory);

// It publishes the authority too.
ApiAccess api_access(const study::StudyDirectory& directory);

}  // namespace quorra::api
