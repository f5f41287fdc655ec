// How the API describes a study's parts, for pages that have no API to ask.
#pragma once

#include "api/service/call.h"
#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::api {

// As in /v1/study.
Json place_json(const study::PlaceSpec& place);
Json field_json(const study::Study& study, const study::Layout& layout,
                const study::FieldSpec& field);
// The body of /v1/mesh. A grid needs no `mesh`.
Bytes framed_mesh(const study::MeshSpec& spec, study::Mesh mesh);

}  // namespace quorra::api
