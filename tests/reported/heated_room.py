"""A small OpenFOAM case for buoyantPimpleFoam: a room with one hot wall, and radiation."""

from pathlib import Path


def field(kind, dimensions, inside, hot, walls=None):
    value = f"value uniform {inside};"
    return kind, (
        f"dimensions [{dimensions} 0 0 0]; internalField uniform {inside}; boundaryField {{"
        f" hot {{ {value} type {hot}; }} walls {{ {value} type {walls or hot}; }}"
        " sides { type empty; } }"
    )


def write_case(case: Path, radiation_every: int) -> None:
    """`speed` is the solver's own. `late` is the same, from a function object after Quorra's."""
    scalar = "volScalarField"
    files = {
        "0/U": field("volVectorField", "0 1 -1 0", "(0 0 0)", "noSlip"),
        "0/T": field(scalar, "0 0 0 1", 300, "fixedValue; value uniform 400", "fixedValue"),
        "0/p": field(scalar, "1 -1 -2 0", 1e5, "calculated"),
        "0/p_rgh": field(scalar, "1 -1 -2 0", 1e5, "fixedFluxPressure"),
        "0/G": field(scalar, "1 0 -3 0", 0, "MarshakRadiation"),
        "constant/g": "dimensions [0 1 -2 0 0 0 0]; value (0 -9.81 0);",
        "constant/turbulenceProperties": "simulationType laminar;",
        "constant/thermophysicalProperties": """
            thermoType { type heRhoThermo; mixture pureMixture; transport const; thermo hConst;
                equationOfState perfectGas; specie specie; energy sensibleEnthalpy; }
            mixture { specie { molWeight 28.9; } thermodynamics { Cp 1000; Hf 0; }
                transport { mu 1e-3; Pr 0.7; } }""",
        "constant/radiationProperties": f"""
            radiation on; radiationModel P1; solverFreq {radiation_every};
            absorptionEmissionModel constantAbsorptionEmission; scatterModel none; sootModel none;
            constantAbsorptionEmissionCoeffs {{ absorptivity absorptivity [0 -1 0 0 0 0 0] 0.5;
                emissivity emissivity [0 -1 0 0 0 0 0] 0.5; E E [1 -1 -3 0 0 0 0] 0; }}""",
        "constant/boundaryRadiationProperties": """
            ".*" { type lookup; emissivity 1; absorptivity 1; }""",
        "system/blockMeshDict": """
            vertices ((0 0 0) (1 0 0) (1 1 0) (0 1 0) (0 0 1) (1 0 1) (1 1 1) (0 1 1));
            blocks (hex (0 1 2 3 4 5 6 7) (10 10 1) simpleGrading (1 1 1));
            boundary (hot { type wall; faces ((0 4 7 3)); }
                walls { type wall; faces ((3 7 6 2) (2 6 5 1) (1 5 4 0)); }
                sides { type empty; faces ((0 3 2 1) (4 5 6 7)); });""",
        "system/fvSchemes": """
            ddtSchemes { default Euler; } gradSchemes { default Gauss linear; }
            divSchemes { default Gauss linear; }
            laplacianSchemes { default Gauss linear corrected; }
            interpolationSchemes { default linear; } snGradSchemes { default corrected; }""",
        "system/fvSolution": """
            solvers { ".*" { solver PBiCGStab; preconditioner diagonal;
                             tolerance 1e-8; relTol 0; } }
            PIMPLE { nCorrectors 2; pRefCell 0; pRefValue 1e5; }""",
        "system/controlDict": """
            startFrom startTime; startTime 0; stopAt endTime; endTime 3; deltaT 0.1;
            writeControl timeStep; writeInterval 1000000;
            functions {
                quorra { type quorra; libs ("libquorraFoam.so"); writeControl adjustableRunTime;
                    writeInterval 1; fields { speed U mag; late magU; } }
                magnitude { type mag; libs ("libfieldFunctionObjects.so"); field U; result magU;
                    writeControl writeTime; } }""",
    }
    for name, entry in files.items():
        kind, text = entry if isinstance(entry, tuple) else ("dictionary", entry)
        kind = "uniformDimensionedVectorField" if name == "constant/g" else kind
        file = case / name
        file.parent.mkdir(parents=True, exist_ok=True)
        header = f"FoamFile {{ version 2.0; format ascii; class {kind}; object {file.name}; }}"
        file.write_text(f"{header}\n{text}\n")
