#pragma once

#include "directory/directory.h"
#include "http/api_client.h"

namespace quorra {

// How to reach the study in `directory`. It also leaves there the certificate that clients in
// other languages must trust, as authority.pem.
ApiAccess api_access(const StudyDirectory& directory);

}  // namespace quorra
