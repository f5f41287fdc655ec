#pragma once

#include "api/client/api_client.h"
#include "study/directory/directory.h"

namespace quorra::api {

// How to reach the study in `directory`. It also leaves there the certificate that clients in
// other languages must trust, as authority.pem.
ApiAccess api_access(const study::StudyDirectory& directory);

}  // namespace quorra::api
