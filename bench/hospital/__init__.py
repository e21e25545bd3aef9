"""A hospital in plain M, with the shape of VistA's work. bench/m_hospital.py runs it."""
